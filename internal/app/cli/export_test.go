package cli

// NewRootCommand lets a test list the commands.
var NewRootCommand = newRootCommand
