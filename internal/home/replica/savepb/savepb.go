// Package savepb holds the messages that a group stores and exchanges, generated from save.proto.
package savepb

// Encode marshals a generated message.
func Encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err) // The generated encoders have no failing case.
	}
	return data
}
