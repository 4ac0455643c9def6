package migrate

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/drover-mq/drover/internal/base/version"
)

// product is the software at one end of a migration.
type product struct {
	isDrover bool
	// major and minor are RabbitMQ's version.
	major, minor int
	// cluster is Drover's cluster version.
	cluster version.Number
}

// productOf reads a broker's export.
func productOf(d definitions) (p product) {
	if p.isDrover = item(d).text("product_name") == "Drover"; !p.isDrover {
		_, _ = fmt.Sscanf(item(d).text("rabbit_version"), "%d.%d", &p.major, &p.minor) // An unknown version counts as the oldest.
	}
	return p
}

func (p *product) readClusterVersion(ctx context.Context, b Broker) error {
	if !p.isDrover {
		return nil
	}
	var status struct {
		Version struct{ Active version.Number } `json:"cluster_version"`
	}
	err := list(ctx, b, http.MethodGet, "/v1/status?brief=true", nil, &status)
	p.cluster = status.Version.Active
	return err
}

// knowsMovers reports whether all of its nodes honour amqp.MoveField as a consumer's argument.
func (p product) knowsMovers() bool { return p.cluster >= version.Fourth }

// atLeast reports whether it is RabbitMQ, of this version or a later one.
func (p product) atLeast(major, minor int) bool {
	return p.major > major || p.major == major && p.minor >= minor
}

// figuresAge is how old the counts in its management API may be.
func (p product) figuresAge() time.Duration {
	if p.isDrover {
		return droverFiguresAge
	}
	return rabbitMQFiguresAge
}

// listsSettingsAlone reports whether it can list its queues' policies and delivery limits without their statistics, which take most of the time.
func (p product) listsSettingsAlone() bool { return p.atLeast(4, 2) }
