package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/cluster"
	"github.com/drover-mq/drover/test/lab/mqttload"
	"github.com/drover-mq/drover/test/lab/report"
)

func mqttCommand() *cobra.Command {
	var config cluster.Config
	var scene mqttload.Scene
	var urls []string
	cmd := &cobra.Command{
		Use:   "mqtt [-- FLAGS OF drover serve]",
		Short: "Enrol a fleet of MQTT devices, send them commands, and check that each arrives",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			r := report.New("mqtt")
			if len(urls) > 0 {
				err = mqttload.PlayAt(cmd.Context(), urls, scene, r)
			} else if config.Binary, err = findBroker(config.Binary, "drover"); err == nil {
				config.Args = args
				err = mqttload.PlayOn(cmd.Context(), config, scene, r)
			}
			if err != nil {
				return err
			}
			return conclude(r, "")
		},
	}
	f := cmd.Flags()
	f.IntVar(&scene.Sessions, "sessions", 2000, "how many persistent sessions there are")
	f.IntVar(&scene.Connected, "connected", 1000, "how many of them stay connected; each takes a descriptor")
	f.IntVar(&scene.Publishers, "publishers", 32, "how many connections send commands")
	f.IntVar(&scene.Rate, "rate", 2000, "commands a second; 0 is as fast as they are acknowledged")
	f.IntVar(&scene.OfflinePercent, "offline-percent", 2, "the share of them that is for offline devices")
	f.IntVar(&scene.BodyBytes, "body", 256, "the bytes of each")
	f.DurationVar(&scene.Steady, "steady", 8*time.Second, "how long to measure them")
	f.DurationVar(&scene.Rest, "rest", 0, "read the nodes' memory so long after the devices have enrolled, and after they have connected")
	f.BoolVar(&scene.RetiresRack, "retire-rack", false, "then kill a node, and drain its rack")
	f.StringSliceVar(&urls, "urls", nil, "the nodes of any running broker, as `mqtt://USER:PASSWORD@HOST:PORT,...`, in place of a new cluster")
	f.IntVar(&config.Nodes, "nodes", 4, "the new cluster's")
	f.IntVar(&config.Racks, "racks", 4, "likewise")
	f.IntVar(&config.Procs, "gomaxprocs", 0, "each node's (default: twice its share of the cores)")
	clusterFlags(cmd, &config.Binary, &config.Parent)
	return cmd
}
