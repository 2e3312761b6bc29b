package netmap

// Unheard is what a force of releases 0.8.2 to 0.8.4 says of the bridges that it could not hear. Nothing goes by it any more.
// It is read so that such a force keeps its exact value in every map that is signed after it.
type Unheard struct {
	Signers  [2 * Seats]uint32 `json:"signers"`
	Since    uint64            `json:"since"`
	From     uint32            `json:"from,omitempty"`
	Until    uint32            `json:"until,omitempty"`
	Restored uint32            `json:"restored,omitempty"`
	Floors   [2 * Seats]uint32 `json:"floors,omitzero"`
}
