tideline_module(gateway USES pgwire)
