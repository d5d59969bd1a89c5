package pb

// Accepted is the result of a command that was applied and has nothing to add. It is shared, and must not be changed.
// A nil result, where one is passed on, means that the outcome is unknown.
var Accepted = new(Result)
