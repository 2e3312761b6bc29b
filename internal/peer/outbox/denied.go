package outbox

// ChannelOf returns the channel of an attempt that awaits its answer, or "".
func (o *Outbox) ChannelOf(attempt uint64) string {
	if send := o.attempts[attempt].send; send != nil {
		return send.Frame.Channel
	}
	return ""
}
