// Package layout tests which of the project's packages may import which.
package layout
