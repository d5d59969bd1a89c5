package outside

// previousService is what the last release's simulator calls, in the tests of an upgrade.
const previousService = "Outside"

// previousDesk answers only whether a key ran.
type previousDesk struct{ desk *desk }

func (p previousDesk) Do(request Request, ran *bool) error { return yesOrNo(p.desk.Do, request, ran) }

func (p previousDesk) Check(request Request, ran *bool) error {
	return yesOrNo(p.desk.Check, request, ran)
}

func yesOrNo(ask func(Request, *Finding) error, request Request, ran *bool) error {
	var found Finding
	err := ask(request, &found)
	*ran = found == Ran
	return err
}
