// Package traffic counts what clients do, and the messages that leave a queue or an exchange without an acknowledgement.
//
// The counts decide nothing and are not replicated. Each event is counted once, in the memory of the cell that saw it:
// a client's by its gateway, and a queue's by the copy that proposed the entry. A reader adds up all cells. So an election
// or a move changes no sum, while a restart loses that cell's part, and each answer says since when it is complete.
//
// A queue has no counter until it drops something, and all tables are bounded. A [Book] belongs to one loop.
package traffic
