tideline_module(base PACKAGES fmt spdlog liburing libisal openssl libidn)
