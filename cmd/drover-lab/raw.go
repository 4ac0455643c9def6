package main

import (
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/drover-mq/drover/test/lab/load"
	"github.com/drover-mq/drover/test/lab/rawcopy"
	"github.com/drover-mq/drover/test/lab/report"
)

func rawCommand() *cobra.Command {
	var listen, dir string
	var send []string
	var checked bool
	cmd := &cobra.Command{
		Use:   "raw --listen ADDRESS --dir DIR | --send ADDRESS=SIZE,... [--checked --dir DIR]",
		Short: "Time synced TCP copies between machines, to compare a move with",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if listen == "" {
				return sendRaw(cmd.Context(), send, checked, dir)
			}
			l, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			context.AfterFunc(cmd.Context(), func() { l.Close() })
			return rawcopy.Receive(l, dir)
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "", "receive copies at this `ADDRESS`, from anybody, until interrupted")
	cmd.Flags().StringVar(&dir, "dir", ".", "keep what is received, or is to be sent, under this `DIR`")
	cmd.Flags().BoolVar(&checked, "checked", false, "read the bytes from files, encrypt them and check them, as a move does")
	cmd.Flags().StringSliceVar(&send, "send", nil, "make these copies, all at once: `HOST:PORT=1GB,...`")
	cmd.MarkFlagsOneRequired("listen", "send")
	cmd.MarkFlagsMutuallyExclusive("listen", "send")
	return cmd
}

func sendRaw(ctx context.Context, given []string, checked bool, dir string) error {
	var copies []rawcopy.Copy
	for _, text := range given {
		address, size, _ := strings.Cut(text, "=")
		var bytes load.Bytes
		if err := bytes.UnmarshalText([]byte(size)); err != nil {
			return fmt.Errorf("--send %s: %w", text, err)
		}
		copies = append(copies, rawcopy.Copy{To: address, Bytes: int64(bytes)})
	}
	figure, send := "raw_copy_s", rawcopy.Send
	if checked {
		figure = "checked_copy_s"
		send = func(ctx context.Context, copies []rawcopy.Copy) (time.Duration, error) {
			return rawcopy.SendChecked(ctx, dir, copies)
		}
	}
	took, err := send(ctx, copies)
	if err != nil {
		return err
	}
	r := report.New("raw")
	r.Figures[figure] = took.Seconds()
	return conclude(r, "")
}
