package pb

// Deaths is how many processes are known to have died in a row on trial. t may be nil.
func (t *Trial) Deaths() uint32 { return t.GetCount() - min(t.GetSurvivors(), t.GetCount()) }
