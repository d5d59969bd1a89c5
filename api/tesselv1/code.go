package tesselv1

import "fmt"

// Kind returns nil if the code does not run the kind.
func (c *Code) Kind(name string) *KindCode {
	for _, kind := range c.GetKinds() {
		if kind.Name == name {
			return kind
		}
	}
	return nil
}

// Title is the form's sort and name, such as `event "freed"`.
func (f *Form) Title() string {
	if f.GetAction() {
		return fmt.Sprintf("action %q", f.Name)
	}
	return fmt.Sprintf("event %q", f.GetName())
}

// IsBeginning reports whether the form is that of the state which stands for a subject's expired entries.
func (f *Form) IsBeginning() bool { return !f.GetAction() && f.GetName() == "" }
