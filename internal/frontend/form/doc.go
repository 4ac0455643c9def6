// Package form knows how Drover keeps an AMQP message: the hidden headers that it adds, and the terms that it reads from the others.
// It is pure.
package form
