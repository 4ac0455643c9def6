package admin

import (
	"slices"

	"github.com/drover-mq/drover/internal/server/admin/rabbit"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// AllRoutes lists every route that needs a login.
func AllRoutes() []web.Route { return slices.Concat(new(server).routes(), new(rabbit.API).Routes()) }
