package rpc

// GateDeviceClasses adds the class of a device, and the limit of a policy to one class.
const GateDeviceClasses = Gate(ClusterVersion4)
