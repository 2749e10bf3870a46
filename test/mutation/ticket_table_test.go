package mutation_test

var ticketGroups = []mutationGroup{
	{[]string{"internal/service/controller"}, []mutation{
		{"ticket-changes-with-each-use", "service/controller", "useTicket", "drawTicket()", "change.Ticket"},
		{"ticket-is-checked-at-append", "service/controller", "useTicket", "return errUsedTicket", ""},
		{"ticket-stays-out-of-the-log", "service/controller", "useTicket", "= 0, &change", "= change.Ticket, &change"},
	}},
}

func init() { groups = append(groups, ticketGroups...) }
