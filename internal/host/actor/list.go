package actor

import "iter"

// list is a queue that allocates nothing. An item is on one at a time: that of the stage which it has reached.
type list[T any, P linked[T]] struct{ first, last *T }

type linked[T any] interface {
	*T
	link() **T
}

type (
	requestList = list[Request, *Request]
	attemptList = list[attempt, *attempt]
	grantList   = list[Grant, *Grant]
)

func (r *Request) link() **Request   { return &r.next }
func (f *InFlight) link() **InFlight { return &f.next }
func (at *attempt) link() **attempt  { return &at.next }
func (g *Grant) link() **Grant       { return &g.next }

func (l *list[T, P]) empty() bool { return l.first == nil }

func (l *list[T, P]) push(item *T) { l.extend(list[T, P]{item, item}) }

// extend takes over all of another list, behind its own.
func (l *list[T, P]) extend(more list[T, P]) {
	switch {
	case more.empty():
	case l.empty():
		*l = more
	default:
		*P(l.last).link(), l.last = more.first, more.last
	}
}

// prepend is extend, ahead of its own.
func (l *list[T, P]) prepend(more list[T, P]) {
	more.extend(*l)
	*l = more
}

// take leaves it empty.
func (l *list[T, P]) take() (all list[T, P]) {
	all, *l = *l, all
	return all
}

// pop returns nil if it is empty.
func (l *list[T, P]) pop() *T {
	item := l.first
	if item == l.last {
		*l = list[T, P]{}
	} else {
		next := P(item).link()
		l.first, *next = *next, nil
	}
	return item
}

// find returns the first item that matches, or nil.
func (l *list[T, P]) find(matches func(*T) bool) *T {
	item := l.first
	for item != nil && !matches(item) {
		item = *P(item).link()
	}
	return item
}

// remove takes out an item, which must be there.
func (l *list[T, P]) remove(item *T) {
	var ahead list[T, P]
	for other := l.pop(); other != item; other = l.pop() {
		ahead.push(other)
	}
	l.prepend(ahead)
}

// extract removes the items that match, and returns them in their order.
func (l *list[T, P]) extract(matches func(*T) bool) (found list[T, P]) {
	for item := range l.drain() {
		if matches(item) {
			found.push(item)
		} else {
			l.push(item)
		}
	}
	return found
}

// drain takes the items that it has now, so that each can go on any list.
func (l *list[T, P]) drain() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for all := l.take(); !all.empty(); {
			if !yield(all.pop()) {
				l.prepend(all)
				return
			}
		}
	}
}
