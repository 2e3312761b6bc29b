// Package durable writes files that must survive a power cut.
package durable
