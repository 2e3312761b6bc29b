// Package ordered gives cores a map whose iteration order depends only on what was done to it,
// so that a simulation replays from its seed.
package ordered

// Map has constant-time Get, Put and Delete. The zero value is empty and ready.
type Map[K comparable, V any] struct {
	keys   []K
	values []V
	index  map[K]int32
}

// scanLimit is the size up to which a search beats an index, in time and in memory.
const scanLimit = 8

func (m *Map[K, V]) find(key K) (int, bool) {
	if m.index != nil {
		i, ok := m.index[key]
		return int(i), ok
	}
	for i, other := range m.keys {
		if other == key {
			return i, true
		}
	}
	return 0, false
}

// Get returns the key's value, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if i, ok := m.find(key); ok {
		return m.values[i]
	}
	return value
}

// Put sets the key's value.
func (m *Map[K, V]) Put(key K, value V) {
	if i, ok := m.find(key); ok {
		m.values[i] = value
		return
	}
	m.keys, m.values = append(m.keys, key), append(m.values, value)
	if m.index == nil && len(m.keys) > scanLimit {
		m.index = map[K]int32{}
	}
	for i := len(m.index); m.index != nil && i < len(m.keys); i++ {
		m.index[m.keys[i]] = int32(i)
	}
}

// Delete removes the key, if it is there, and moves the last entry into its place.
func (m *Map[K, V]) Delete(key K) {
	i, ok := m.find(key)
	if !ok {
		return
	}
	last := len(m.keys) - 1
	m.keys[i], m.values[i] = m.keys[last], m.values[last]
	if m.index != nil {
		m.index[m.keys[i]] = int32(i)
		delete(m.index, key)
	}
	clear(m.keys[last:])
	clear(m.values[last:])
	m.keys, m.values = m.keys[:last], m.values[:last]
}

// Len returns the number of entries.
func (m *Map[K, V]) Len() int { return len(m.keys) }

// Values returns the map's own slice, which is valid until the next change.
func (m *Map[K, V]) Values() []V { return m.values }

// All visits the values. The loop may delete the entry that it is visiting.
func (m *Map[K, V]) All(yield func(V) bool) {
	for i := len(m.values) - 1; i >= 0; i = min(i, len(m.values)) - 1 {
		if !yield(m.values[i]) {
			return
		}
	}
}
