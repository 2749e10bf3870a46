package controlapi

const (
	// PacedLimitDivisor divides the hourly limit of a breaker to give the volume above which RemovalPacedOrphan is deferred.
	PacedLimitDivisor = 2
	// PacingMessage begins the refusal of a permit that is deferred without a trip.
	PacingMessage = "removals are deferred until earlier ones leave the breaker's window"
)
