package chain

// AppendNamed appends a record with its channel, as a tail carries it.
func AppendNamed(dst []byte, channel string, record Record) []byte {
	return append(append(append(dst, byte(len(channel))), channel...), record...)
}

// NextNamed reads what AppendNamed wrote, without copying it.
func NextNamed(data []byte) (channel []byte, record Record, rest []byte, err error) {
	if len(data) == 0 || len(data) <= int(data[0]) {
		return nil, nil, nil, errGarbled
	}
	channel, data = data[1:][:data[0]], data[1:][data[0]:]
	record, err = NextRecord(data)
	return channel, record, data[len(record):], err
}
