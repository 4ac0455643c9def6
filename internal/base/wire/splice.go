package wire

// SpliceBytesMin is the size from which data is cheaper to pass on by reference than to copy.
const SpliceBytesMin = 512

// Splice is data that belongs at an offset of some buffer, but has not been copied there. The data
// must never change. A list of splices is in the order of their offsets.
type Splice struct {
	At   int
	Data []byte
}

// SplicedBytes is the size of all the data.
func SplicedBytes(splices []Splice) (n int) {
	for i := range splices {
		n += len(splices[i].Data)
	}
	return n
}

// AppendSpliced appends src with the splices in their places.
func AppendSpliced(b, src []byte, splices []Splice) []byte {
	at := 0
	for _, s := range splices {
		b, at = append(append(b, src[at:s.At]...), s.Data...), s.At
	}
	return append(b, src[at:]...)
}

// AppendShifted appends splices to a list, for a buffer in which they lie so many bytes later.
func AppendShifted(list, splices []Splice, bytes int) []Splice {
	for _, s := range splices {
		list = append(list, Splice{s.At + bytes, s.Data})
	}
	return list
}
