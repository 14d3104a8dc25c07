tideline_module(log USES base)
