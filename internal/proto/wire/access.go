package wire

import "time"

const (
	// TicketLife is the longest that a ticket lasts.
	TicketLife = 10 * time.Minute
	// TicketLag is how far behind its home a bridge may be and still issue one. A bridge that is in touch
	// learns of a ban sooner than that.
	TicketLag = time.Minute
	// BanLife is how long a ban matters to relays.
	BanLife = TicketLife + 2*TicketLag
)

func (m *Rejected) kind() isFrame_Kind  { return &Frame_Rejected{m} }
func (m *Revoke) kind() isFrame_Kind    { return &Frame_Revoke{m} }
func (m *Revoked) kind() isFrame_Kind   { return &Frame_Revoked{m} }
func (m *BanQuery) kind() isFrame_Kind  { return &Frame_BanQuery{m} }
func (m *BanAnswer) kind() isFrame_Kind { return &Frame_BanAnswer{m} }
func (m *Banned) kind() isFrame_Kind    { return &Frame_Banned{m} }
