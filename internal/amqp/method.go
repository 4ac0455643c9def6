package amqp

// Method is a pointer to one of this package's method structs.
type Method interface{ layout() layout }

// MethodID is a class number in its upper half, and a method number in its lower.
type MethodID uint32

// The methods that have functions of their own.
const (
	IDPublish MethodID = classBasic<<16 | 40
	IDDeliver MethodID = classBasic<<16 | 60
	IDAck     MethodID = classBasic<<16 | 80
	IDReject  MethodID = classBasic<<16 | 90
	IDNack    MethodID = classBasic<<16 | 120
)

// OnConnection reports whether the method belongs on channel 0.
func (id MethodID) OnConnection() bool { return id>>16 == classConnection }

// IDOf returns a method's number.
func IDOf(m Method) MethodID { return m.layout().id }

// PeekID returns the number of the method in a frame's payload, or 0.
func PeekID(payload []byte) MethodID {
	d := decoder{data: payload}
	return MethodID(d.u32())
}

type layout struct {
	id     MethodID
	fields []any
}

func lay(class, method MethodID, fields ...any) layout { return layout{class<<16 | method, fields} }

func blank[T any]() Method { return any(new(T)).(Method) }

var methodsByID = func() map[MethodID]func() Method {
	byID := map[MethodID]func() Method{}
	for _, blank := range allMethods {
		byID[IDOf(blank())] = blank
	}
	return byID
}()

// ParseMethod decodes the payload of a method frame. The result shares no memory with it.
func ParseMethod(payload []byte) (Method, *Error) {
	d := decoder{data: payload}
	id := MethodID(d.u32())
	if d.err != nil {
		return nil, d.verdict(id)
	}
	blank, known := methodsByID[id]
	if !known {
		return nil, Errorf(NotImplemented, "unknown method %d of class %d", id&0xFFFF, id>>16)
	}
	m := blank()
	for _, field := range m.layout().fields {
		d.field(field)
	}
	if err := d.verdict(id); err != nil {
		return nil, err
	}
	return m, nil
}

func (d *decoder) verdict(id MethodID) *Error {
	if err := d.finish(); err != nil {
		return Errorf(FrameError, "cannot decode method %d of class %d: %w", id&0xFFFF, id>>16, err)
	}
	return nil
}

// AppendMethod appends a method frame.
func AppendMethod(b []byte, channel uint16, m Method) []byte {
	l := m.layout()
	b, start := beginMethod(b, channel, l.id)
	for _, field := range l.fields {
		b = appendField(b, field)
	}
	return endFrame(b, start)
}

func beginMethod(b []byte, channel uint16, id MethodID) (_ []byte, start int) {
	b, start = beginFrame(b, FrameMethod, channel)
	return be.AppendUint32(b, uint32(id)), start
}
