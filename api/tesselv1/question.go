package tesselv1

// UnansweredTimer names the timer that stands for a question while its receiver has yet to answer it.
// The asker's is named by the id alone, and a subject may ask itself.
func UnansweredTimer(question string) string { return "for-" + question }
