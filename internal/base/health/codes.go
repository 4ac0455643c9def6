package health

import (
	"maps"
	"slices"
)

// Code names a kind of warning. Scripts and alerts rely on it, so it is never renamed.
type Code string

// The codes, in alphabetical order. Each needs a rule in deploy/prometheus/alerts.yaml
// and a section in docs/runbooks/warnings.md, which a test checks.
var (
	BindingsLost = define("bindings_lost", OK)

	CertificateExpiring = define("certificate_expiring", Degraded)

	ClientsRefused = define("clients_refused", Degraded)

	ClockSkew = define("clock_skew", Degraded)

	CopiesDiverged = define("copies_diverged", Degraded)

	CopiesFewer = define("copies_fewer", OK)

	CopiesLagging = define("copies_lagging", Degraded)

	CopiesMissing = define("copies_missing", Degraded)

	CopiesWaiting = define("copies_waiting", Degraded)

	CutOff = define("cut_off", Critical)

	DamageUnrepaired = define("damage_unrepaired", Critical)

	DiskFailing = define("disk_failing", Degraded)

	DiskFull = define("disk_full", Degraded)

	DiskSlow = define("disk_slow", Degraded)

	ImportUnfinished = define("import_unfinished", Degraded)

	RestoreUnfinished = define("restore_unfinished", Degraded)

	KeysHeldUp = define("keys_held_up", Degraded)

	LinkBroken = define("link_broken", Degraded)

	LinksSlow = define("links_slow", Degraded)

	LogDropped = define("log_dropped", Degraded)

	MemoryLow = define("memory_low", Critical)

	MetadataVotersFew = define("metadata_voters_few", Degraded)

	MovesBlocked = define("moves_blocked", Degraded)

	NoMetadata = define("no_metadata", Critical)

	NoNodeOpen = define("no_node_open", Critical)

	NoRoom = define("no_room", Degraded)

	NodeDown = define("node_down", Degraded)

	NodeFrozen = define("node_frozen", Degraded)

	NodeLossIrreparable = define("node_loss_irreparable", OK)

	ProviderUnreachable = define("provider_unreachable", Degraded)

	PublishersBlocked = define("publishers_blocked", Critical)

	Quarantine = define("quarantine", Degraded)

	QueuesClosed = define("queues_closed", OK)

	QueuesUnavailable = define("queues_unavailable", Critical)

	QueuesWrecked = define("queues_wrecked", Critical)

	RackLossIrreparable = define("rack_loss_irreparable", OK)

	ReloadFailed = define("reload_failed", Degraded)

	RepairHeld = define("repair_held", Degraded)

	SecretExposed = define("secret_exposed", OK)

	SetAsideFiles = define("set_aside_files", Degraded)

	SharedRacks = define("shared_racks", Degraded)

	SharedZones = define("shared_zones", Degraded)

	TwoHistories = define("two_histories", Critical)

	VHostFull = define("vhost_full", Degraded)

	WrongRack = define("wrong_rack", Degraded)
)

var severities = map[Code]Severity{}

func define(code Code, s Severity) Code {
	severities[code] = s
	return code
}

// Severity returns how bad warnings with this code are.
func (c Code) Severity() Severity { return severities[c] }

// Codes returns every code, in alphabetical order.
func Codes() []Code { return slices.Sorted(maps.Keys(severities)) }
