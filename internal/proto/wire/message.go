package wire

// Wrap puts a message in its frame.
func Wrap(message Message) *Frame { return &Frame{Kind: message.kind()} }

// Message is anything that is a frame by itself. A Problem is the goodbye frame.
type Message interface{ kind() isFrame_Kind }

func (m *Run) kind() isFrame_Kind       { return &Frame_Run{m} }
func (m *Beat) kind() isFrame_Kind      { return &Frame_Beat{m} }
func (m *Ping) kind() isFrame_Kind      { return &Frame_Ping{m} }
func (m *Join) kind() isFrame_Kind      { return &Frame_Join{m} }
func (m *Joined) kind() isFrame_Kind    { return &Frame_Joined{m} }
func (m *Leave) kind() isFrame_Kind     { return &Frame_Leave{m} }
func (m *Standing) kind() isFrame_Kind  { return &Frame_Standing{m} }
func (m *Introduce) kind() isFrame_Kind { return &Frame_Introduce{m} }
func (m *Pull) kind() isFrame_Kind      { return &Frame_Pull{m} }
func (m *Send) kind() isFrame_Kind      { return &Frame_Send{m} }
func (m *Ack) kind() isFrame_Kind       { return &Frame_Ack{m} }
func (m *Read) kind() isFrame_Kind      { return &Frame_Read{m} }
func (m *Spans) kind() isFrame_Kind     { return &Frame_Spans{m} }
func (m *Page) kind() isFrame_Kind      { return &Frame_Page{m} }
func (m *Credit) kind() isFrame_Kind    { return &Frame_Credit{m} }
func (m *ReadEnd) kind() isFrame_Kind   { return &Frame_ReadEnd{m} }
func (m *Graft) kind() isFrame_Kind     { return &Frame_Graft{m} }
func (m *Grafted) kind() isFrame_Kind   { return &Frame_Grafted{m} }
func (m *Prune) kind() isFrame_Kind     { return &Frame_Prune{m} }
func (m *Have) kind() isFrame_Kind      { return &Frame_Have{m} }
func (m *Challenge) kind() isFrame_Kind { return &Frame_Challenge{m} }
func (m *Proof) kind() isFrame_Kind     { return &Frame_Proof{m} }
func (m *Hello) kind() isFrame_Kind     { return &Frame_Hello{m} }
func (m *Welcome) kind() isFrame_Kind   { return &Frame_Welcome{m} }
func (m *Problem) kind() isFrame_Kind   { return &Frame_Goodbye{m} }
func (m *Promote) kind() isFrame_Kind   { return &Frame_Promote{m} }
func (m *Handover) kind() isFrame_Kind  { return &Frame_Handover{m} }
func (m *Progress) kind() isFrame_Kind  { return &Frame_Progress{m} }
func (m *Follow) kind() isFrame_Kind    { return &Frame_Follow{m} }
func (m *Unfollow) kind() isFrame_Kind  { return &Frame_Unfollow{m} }
func (m *Probe) kind() isFrame_Kind     { return &Frame_Probe{m} }
func (m *Fresh) kind() isFrame_Kind     { return &Frame_Fresh{m} }
func (m *Locate) kind() isFrame_Kind    { return &Frame_Locate{m} }
func (m *Fetch) kind() isFrame_Kind     { return &Frame_Fetch{m} }
func (m *Census) kind() isFrame_Kind    { return &Frame_Census{m} }
func (m *Inspect) kind() isFrame_Kind   { return &Frame_Inspect{m} }
func (m *Holders) kind() isFrame_Kind   { return &Frame_Holders{m} }
func (m *Vitals) kind() isFrame_Kind    { return &Frame_Vitals{m} }

// SignedMap is the map frame.
type SignedMap string

// Grant is the grant frame.
type Grant string

// Group is the frame of the group protocol.
type Group []byte

// Report is the answer to Inspect.
type Report []byte

func (m SignedMap) kind() isFrame_Kind { return &Frame_Map{string(m)} }
func (m Grant) kind() isFrame_Kind     { return &Frame_Grant{string(m)} }
func (m Group) kind() isFrame_Kind     { return &Frame_Group{m} }
func (m Report) kind() isFrame_Kind    { return &Frame_Report{m} }
