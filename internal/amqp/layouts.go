package amqp

// Classes.
const (
	classConnection = 10
	classChannel    = 20
	classAccess     = 30
	classExchange   = 40
	classQueue      = 50
	classBasic      = 60
	classConfirm    = 85
	classTx         = 90
)

// Each method's number and fields, in the order of the specification.

func (m *ConnectionStart) layout() layout {
	return lay(classConnection, 10, &m.VersionMajor, &m.VersionMinor, &m.ServerProperties, longText{&m.Mechanisms}, longText{&m.Locales})
}
func (m *ConnectionStartOk) layout() layout {
	return lay(classConnection, 11, &m.ClientProperties, &m.Mechanism, longText{&m.Response}, &m.Locale)
}
func (m *ConnectionSecure) layout() layout   { return lay(classConnection, 20, longText{&m.Challenge}) }
func (m *ConnectionSecureOk) layout() layout { return lay(classConnection, 21, longText{&m.Response}) }
func (m *ConnectionTune) layout() layout {
	return lay(classConnection, 30, &m.ChannelMax, &m.FrameMax, &m.Heartbeat)
}
func (m *ConnectionTuneOk) layout() layout {
	return lay(classConnection, 31, &m.ChannelMax, &m.FrameMax, &m.Heartbeat)
}
func (m *ConnectionOpen) layout() layout {
	return lay(classConnection, 40, &m.VirtualHost, unused{}, reserved(1))
}
func (*ConnectionOpenOk) layout() layout { return lay(classConnection, 41, unused{}) }
func (m *ConnectionClose) layout() layout {
	return lay(classConnection, 50, &m.Code, &m.Text, (*uint32)(&m.Cause))
}
func (*ConnectionCloseOk) layout() layout   { return lay(classConnection, 51) }
func (m *ConnectionBlocked) layout() layout { return lay(classConnection, 60, &m.Reason) }
func (*ConnectionUnblocked) layout() layout { return lay(classConnection, 61) }
func (m *ConnectionUpdateSecret) layout() layout {
	return lay(classConnection, 70, longText{&m.NewSecret}, &m.Reason)
}
func (*ConnectionUpdateSecretOk) layout() layout { return lay(classConnection, 71) }

func (*ChannelOpen) layout() layout     { return lay(classChannel, 10, unused{}) }
func (*ChannelOpenOk) layout() layout   { return lay(classChannel, 11, reserved(4)) }
func (m *ChannelFlow) layout() layout   { return lay(classChannel, 20, bits{&m.Active}) }
func (m *ChannelFlowOk) layout() layout { return lay(classChannel, 21, bits{&m.Active}) }
func (m *ChannelClose) layout() layout {
	return lay(classChannel, 40, &m.Code, &m.Text, (*uint32)(&m.Cause))
}
func (*ChannelCloseOk) layout() layout { return lay(classChannel, 41) }

func (m *AccessRequest) layout() layout   { return lay(classAccess, 10, &m.Realm, reserved(1)) }
func (m *AccessRequestOk) layout() layout { return lay(classAccess, 11, &m.Ticket) }

func (m *ExchangeDeclare) layout() layout {
	return lay(classExchange, 10, reserved(2), &m.Exchange, &m.Type, bits{&m.Passive, &m.Durable, &m.AutoDelete, &m.Internal, &m.NoWait}, &m.Arguments)
}
func (*ExchangeDeclareOk) layout() layout { return lay(classExchange, 11) }
func (m *ExchangeDelete) layout() layout {
	return lay(classExchange, 20, reserved(2), &m.Exchange, bits{&m.IfUnused, &m.NoWait})
}
func (*ExchangeDeleteOk) layout() layout { return lay(classExchange, 21) }
func (m *ExchangeBind) layout() layout {
	return lay(classExchange, 30, reserved(2), &m.Destination, &m.Source, &m.RoutingKey, bits{&m.NoWait}, &m.Arguments)
}
func (*ExchangeBindOk) layout() layout { return lay(classExchange, 31) }
func (m *ExchangeUnbind) layout() layout {
	return lay(classExchange, 40, reserved(2), &m.Destination, &m.Source, &m.RoutingKey, bits{&m.NoWait}, &m.Arguments)
}
func (*ExchangeUnbindOk) layout() layout { return lay(classExchange, 51) }

func (m *QueueDeclare) layout() layout {
	return lay(classQueue, 10, reserved(2), &m.Queue, bits{&m.Passive, &m.Durable, &m.Exclusive, &m.AutoDelete, &m.NoWait}, &m.Arguments)
}
func (m *QueueDeclareOk) layout() layout {
	return lay(classQueue, 11, &m.Queue, &m.Messages, &m.Consumers)
}
func (m *QueueBind) layout() layout {
	return lay(classQueue, 20, reserved(2), &m.Queue, &m.Exchange, &m.RoutingKey, bits{&m.NoWait}, &m.Arguments)
}
func (*QueueBindOk) layout() layout { return lay(classQueue, 21) }
func (m *QueuePurge) layout() layout {
	return lay(classQueue, 30, reserved(2), &m.Queue, bits{&m.NoWait})
}
func (m *QueuePurgeOk) layout() layout { return lay(classQueue, 31, &m.Messages) }
func (m *QueueDelete) layout() layout {
	return lay(classQueue, 40, reserved(2), &m.Queue, bits{&m.IfUnused, &m.IfEmpty, &m.NoWait})
}
func (m *QueueDeleteOk) layout() layout { return lay(classQueue, 41, &m.Messages) }
func (m *QueueUnbind) layout() layout {
	return lay(classQueue, 50, reserved(2), &m.Queue, &m.Exchange, &m.RoutingKey, &m.Arguments)
}
func (*QueueUnbindOk) layout() layout { return lay(classQueue, 51) }

func (m *BasicQos) layout() layout {
	return lay(classBasic, 10, &m.PrefetchSize, &m.PrefetchCount, bits{&m.Global})
}
func (*BasicQosOk) layout() layout { return lay(classBasic, 11) }
func (m *BasicConsume) layout() layout {
	return lay(classBasic, 20, reserved(2), &m.Queue, &m.ConsumerTag, bits{&m.NoLocal, &m.NoAck, &m.Exclusive, &m.NoWait}, &m.Arguments)
}
func (m *BasicConsumeOk) layout() layout { return lay(classBasic, 21, &m.ConsumerTag) }
func (m *BasicCancel) layout() layout    { return lay(classBasic, 30, &m.ConsumerTag, bits{&m.NoWait}) }
func (m *BasicCancelOk) layout() layout  { return lay(classBasic, 31, &m.ConsumerTag) }
func (m *BasicPublish) layout() layout {
	return lay(classBasic, 40, reserved(2), &m.Exchange, &m.RoutingKey, bits{&m.Mandatory, &m.Immediate})
}
func (m *BasicReturn) layout() layout {
	return lay(classBasic, 50, &m.Code, &m.Text, &m.Exchange, &m.RoutingKey)
}
func (m *BasicDeliver) layout() layout {
	return lay(classBasic, 60, &m.ConsumerTag, &m.DeliveryTag, bits{&m.Redelivered}, &m.Exchange, &m.RoutingKey)
}
func (m *BasicGet) layout() layout { return lay(classBasic, 70, reserved(2), &m.Queue, bits{&m.NoAck}) }
func (m *BasicGetOk) layout() layout {
	return lay(classBasic, 71, &m.DeliveryTag, bits{&m.Redelivered}, &m.Exchange, &m.RoutingKey, &m.Messages)
}
func (*BasicGetEmpty) layout() layout       { return lay(classBasic, 72, unused{}) }
func (m *BasicAck) layout() layout          { return lay(classBasic, 80, &m.DeliveryTag, bits{&m.Multiple}) }
func (m *BasicReject) layout() layout       { return lay(classBasic, 90, &m.DeliveryTag, bits{&m.Requeue}) }
func (m *BasicRecoverAsync) layout() layout { return lay(classBasic, 100, bits{&m.Requeue}) }
func (m *BasicRecover) layout() layout      { return lay(classBasic, 110, bits{&m.Requeue}) }
func (*BasicRecoverOk) layout() layout      { return lay(classBasic, 111) }
func (m *BasicNack) layout() layout {
	return lay(classBasic, 120, &m.DeliveryTag, bits{&m.Multiple, &m.Requeue})
}

func (m *ConfirmSelect) layout() layout { return lay(classConfirm, 10, bits{&m.NoWait}) }
func (*ConfirmSelectOk) layout() layout { return lay(classConfirm, 11) }

func (*TxSelect) layout() layout     { return lay(classTx, 10) }
func (*TxSelectOk) layout() layout   { return lay(classTx, 11) }
func (*TxCommit) layout() layout     { return lay(classTx, 20) }
func (*TxCommitOk) layout() layout   { return lay(classTx, 21) }
func (*TxRollback) layout() layout   { return lay(classTx, 30) }
func (*TxRollbackOk) layout() layout { return lay(classTx, 31) }

var allMethods = []func() Method{
	blank[ConnectionStart], blank[ConnectionStartOk], blank[ConnectionSecure], blank[ConnectionSecureOk],
	blank[ConnectionTune], blank[ConnectionTuneOk], blank[ConnectionOpen], blank[ConnectionOpenOk],
	blank[ConnectionClose], blank[ConnectionCloseOk], blank[ConnectionBlocked], blank[ConnectionUnblocked],
	blank[ConnectionUpdateSecret], blank[ConnectionUpdateSecretOk], blank[ChannelOpen], blank[ChannelOpenOk],
	blank[ChannelFlow], blank[ChannelFlowOk], blank[ChannelClose], blank[ChannelCloseOk], blank[AccessRequest],
	blank[AccessRequestOk], blank[ExchangeDeclare], blank[ExchangeDeclareOk], blank[ExchangeDelete],
	blank[ExchangeDeleteOk], blank[ExchangeBind], blank[ExchangeBindOk], blank[ExchangeUnbind],
	blank[ExchangeUnbindOk], blank[QueueDeclare], blank[QueueDeclareOk], blank[QueueBind], blank[QueueBindOk],
	blank[QueuePurge], blank[QueuePurgeOk], blank[QueueDelete], blank[QueueDeleteOk], blank[QueueUnbind],
	blank[QueueUnbindOk], blank[BasicQos], blank[BasicQosOk], blank[BasicConsume], blank[BasicConsumeOk],
	blank[BasicCancel], blank[BasicCancelOk], blank[BasicPublish], blank[BasicReturn], blank[BasicDeliver],
	blank[BasicGet], blank[BasicGetOk], blank[BasicGetEmpty], blank[BasicAck], blank[BasicReject],
	blank[BasicRecoverAsync], blank[BasicRecover], blank[BasicRecoverOk], blank[BasicNack], blank[ConfirmSelect],
	blank[ConfirmSelectOk], blank[TxSelect], blank[TxSelectOk], blank[TxCommit], blank[TxCommitOk],
	blank[TxRollback], blank[TxRollbackOk],
}
